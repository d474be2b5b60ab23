#!/bin/sh
# Rebuilds the fixtures and the sample from a synthetic river scene.
# Needs python3, cjpeg (libjpeg-turbo) and exiftool.
set -eu
cd "$(dirname "$0")"

# draw_scene WIDTH HEIGHT [NOISE_AMPLITUDE] writes a PPM image.
draw_scene() {
  python3 - "$@" <<'PYTHON'
import math, random, sys
width: int = int(sys.argv[1])
height: int = int(sys.argv[2])
noise_amplitude: int = int(sys.argv[3]) if len(sys.argv) > 3 else 60
random.seed(1)
pixels: bytearray = bytearray(b"P6 %d %d 255\n" % (width, height))
for y in range(height):
    for x in range(width):
        if abs(x / width - 0.5 - 0.15 * math.sin(6 * y / height)) < 0.15:
            pixels += bytes((140, 115, 80 + 10 * y // height))
        else:
            shade: int = random.randrange(noise_amplitude) + 25 * ((x // 50 + y // 40) % 2)
            pixels += bytes((30 + shade, 70 + shade, 25 + shade))
sys.stdout.buffer.write(pixels)
PYTHON
}

# encode_fixture NAME CJPEG_OPTION...
encode_fixture() {
  name=$1
  shift
  draw_scene 131 77 | cjpeg -quality 85 "$@" >"$name.jpg"
}

# write_position FILE BYTE_ORDER LATITUDE LONGITUDE ALTITUDE
write_position() {
  exiftool -q -overwrite_original -ExifByteOrder="$2" "-GPSLatitude*=$3" "-GPSLongitude*=$4" "-GPSAltitude*=$5" "$1"
}

encode_fixture 444 -sample 1x1
encode_fixture 422-restart -sample 2x1 -restart 3B -optimize
encode_fixture 440 -sample 1x2
encode_fixture 420-progressive -progressive
encode_fixture 420-progressive-restart -progressive -restart 1
encode_fixture grey -grayscale
printf '0; 1; 2;' >scans.txt
encode_fixture 420-separate-scans -scans scans.txt
rm scans.txt
# Too large for the decoder to keep all coefficients.
draw_scene 2000 1504 1 | cjpeg -quality 60 -progressive >large-progressive.jpg
write_position 444.jpg II 29.9511 -90.0715 -2
write_position 440.jpg II 0 0 0

draw_scene 480 360 | cjpeg -quality 80 >../../sample.jpg
write_position ../../sample.jpg MM -19.6061 34.7402 120.5
