// An encoder of small baseline JPEG files (ITU-T T.81), for the thumbnail in the output.
#pragma once
#include "thumbnail.h"

// print_jpeg_as_base64 prints thumbnail with chroma at half its resolution.
void print_jpeg_as_base64(const struct image *thumbnail);
