# A marker with a second key was taken for a part of the map

**Found by** a review of the recorded limits. Inside an export without IDs, a Point with a Swahili `name` and any other key was passed with exit code 0.

**Cause.** In osmium's form, every feature with more than a label counted as exported.

**Fix.** It needs a tag that OpenStreetMap has and a crew has no use for, such as `wikipedia` or `bus=yes`, or no free text at all. `date`, `ele`, `source` and `type` are no such tags.

**Test.** `TestMarkerWithAnotherKeyInsideAnExport`

**Cost.** Of 330 random routes on 11 real exports without IDs, 2 more are refused, both at a mapped Point with only `name` and `ele`, which is also the form of a GPS waypoint. The message advises exporting IDs. The list of tags was tuned on those exports. 44 routes on their OSM XML are unchanged.
