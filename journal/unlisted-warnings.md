# Warnings in words that no list has

## The problem

The check of a map gave each key a role, and then trusted the value. Three wrong routes followed, the first two of which `83571f4` had refused:

| Input | Cause |
| --- | --- |
| A road with `operator=flooded` | The values of identifiers were not read at all. |
| A Point with `military=checkpoint` | A key of OpenStreetMap made a feature part of the map, whatever its value. |
| "Main Road daraja limevunjika" | A name was harmless unless it had a listed word or a bracket. |

A fourth was of the same kind: a job asked about a closure that misses the roads only within 10 km of the route. A Point whose latitude has lost its sign may mean any road.

## Options

Fifteen extracts from the test data of GraphHopper and Valhalla (© OpenStreetMap contributors) were exported with `osmium export`, whose GeoJSON cannot be told from a crew's. They have 88,000 roads, 34,504 of them with a name.

| Option | Result |
| --- | --- |
| Add the words to the lists | The next language has the same fault. |
| Ask about every name once per map | Every GeoJSON file is refused, and the question lists no name in particular. Its answer is `--ignore name`, which opens the same road. |
| **Accept only the form of a name, and ask about the rest** | Chosen. Only 117 of those names end in a lowercase word, with 24 different words, and 71 of the 117 in a Russian word for a kind of street. |
| The same for keys in an import's namespace | 36 of 60 trips in Moscow were refused for `omkum:old_name`. No crew writes there, so those get only the list of words. |

A value is now harmless if it is one word, or if its longer words are capitalized or on a short list. A feature without an ID is part of a map only if its kind is listed for its key. Both lists can only spare a question, so a word that they lack costs an answer and never a wrong route.

The price: of 420 random trips on seven of the exports, sent as a job's text without an answer, 15 are newly refused, 10 of them in Andorra for names such as "Túnel de les dos valires". The other 405 have the same result. Two more of 14 exports need an answer at their publication. PBF and XML still need none.

A job now asks about a misplaced closure whatever the route, with the function that a publication uses. Asking about every area outside the map was rejected on paper: a satellite's flood extent is usually larger than a district. An area is asked about if a change of signs puts it on the map, or if no closure is near. A Point is always asked about, because people type those.

## What no rule can fix

Take two maps with a direct road and a detour. In the first, the direct road is called "Daraja Limevunjika", which is Swahili for "the bridge is broken". In the second it is called "Barabara Kuu", the main road. Both have the same keys and the same form, so a check that does not know Swahili does the same with both. It must then cross the broken bridge, or refuse or avoid every named road. A list for Swahili moves the pair to another language. "Broken Bridge Road" shows that even the meaning of the words does not decide.

The same holds for a `note` in a plain extract, which must need no answer. 1,272 of the 88,000 roads have a note, a description or a `fixme`. Closing them all gives wrong detours and false "no route" answers, and asking about them refused 12 of 30 trips in Monaco ([checked-maps.md](checked-maps.md)). So the route shows the notes of the roads that it uses.

Likewise, a mistyped digit that moves a closure onto another road gives the bytes of a right report about that road. The answer to a report names the roads that it blocks, and the Map tab draws it.

## Room in the module

The module had 577 bytes left. Building it without the default garbage collector (`GOEXPERIMENT=nogreenteagc`) saves 40,000, of which these rules take 20,000. Turning off inlining in any of twelve packages made it larger, by 700 to 39,000 bytes. Removing the nil checks of `fmt`, `reflect` and `strconv` would save 19,000 more.
