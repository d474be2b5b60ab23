# A radius in kilometres was read as metres

**Found by** an independent test of the third set of fixes to the built-in programs. A route passed 200 m from a flooded area with `"radius": 0.35, "units": "kilometers"`. A Point had the same fault.

**Cause.** The unit was sought only in the radius's own key and value.

**Fix.** A property named after the radius, such as `buffer_unit`, gives its unit, and so does `units` in a feature without another number. An area's kilometres are converted; any other unit above a metre is an error. An area too narrow for its radius is an error in any unit.

**Tried and undone.** Any key such as `length_unit` gave the unit at first. An independent test saw 50 m read as 50 km, even beside `"buffer_unit": "m"`.

The width was then checked only beside a known large unit. An independent test saw a narrow area's radius in `км` or `millas` read as metres, which had been refused before. The width is always checked again.

**Test.** `TestNarrowAreaWithAnUnknownRadiusUnitIsRefused`, `TestRadiusUnitInAnotherPropertyIsRead`, `TestUnitOfAnotherPropertyIsNotThatOfTheRadius`

**Second fix.** The list of large units let every unknown one pass for metres. Metres are now the list, and an unknown unit is an error. A key such as `units` or `distance_unit` may be the radius's, unless the radius has its own, another property has that name, or the radius would exceed 100 km beside another number. An area takes the larger reading, because a route outside it is right under both. Test: `TestRadiusWithASharedOrUnknownUnitIsRefused`.

**Regression.** A review saw `metres (m)`, `esriMeters` and `"unit": "households"` refused, and `kms/` read as metres because of its slash. The first two are metres now, seven words for a count are no unit of the radius, and a slash marks a rate only before a divisor. An independent test then saw `km/m` taken for a rate, and the radius read as metres. A large unit before a slash and any known length is now refused. The same test has these.

**Cost.** `"buffer": 50, "length": 2, "units": "km"` is refused as ambiguous; a test had expected 50 m. So is any other single word under `unit` beside a radius, and a Point's radius in feet. `radius_m` avoids each.
