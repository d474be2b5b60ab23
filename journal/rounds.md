# Rounds through many stops

## The problem

A depot and 30 camps took 30 commands and 26 s, and gave no order.

## Where the work runs

| Option | Verdict |
| --- | --- |
| One job measures all distances, orders the stops and writes GPX | It would serve the API and the page too. But 51 searches of a district, and as many to explain failures, could exceed 5 s on a slow device, and the module had 15 KB left. Not built. |
| The same, with lower bounds for the pairs that the tour does not use | Fewer searches, and more code in the module. Not built. |
| One job for each pair | 2,550 jobs |
| **Jobs of six rows of the table, the order on the sender, and one job for the route** | 10 jobs; 2.6 to 3.4 s for 50 stops on 10,226 km, on field links and a busy machine |

All jobs name the same digests of the roads and the closures.

## The order

One-way streets make distances asymmetric. The local search reverses a part or exchanges two adjacent ones, and a double bridge perturbs it. The table has 20 random instances of 50 stops, against the same search with 30,000 perturbations.

| Perturbations | Mean excess | Worst | Time |
| --- | --- | --- | --- |
| 0 | 4.1% | 9.4% | 0.4 ms |
| 100 | 0 | 0 | 38 ms |
| 1,000 | 0 | 0 | 442 ms |

It uses 300. Up to 13 stops, the tests compare it with Held and Karp's exact algorithm.

I expected the perturbations to make the first order irrelevant. On a one-way ring they did not: every order costs a whole number of laps, so no single move gains anything, and 50 stops took three laps. Starting from the nearest neighbour gives one.

A stop that moves onto a bollard's node would let a route arrive on one side and leave on the other. With `--via`, such a stop stays on its own segment.
