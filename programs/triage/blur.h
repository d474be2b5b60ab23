// Scores the lack of detail in a photo.
#pragma once
#include "jpeg.h"

// A photo with this score or more counts as blurred.
static const double BLUR_THRESHOLD = 0.4;

// score_blur returns 0 for a sharp photo, and up to 1. A photo with no detail counts as blurred.
double score_blur(const struct photo *photo);
