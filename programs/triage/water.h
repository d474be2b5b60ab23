#pragma once
#include "thumbnail.h"

// estimate_water_fraction returns the share of thumbnail that shows water, from 0 to 1.
double estimate_water_fraction(const struct image *thumbnail);
