# Run in this directory: gnuplot plot.gnuplot
set terminal svg size 560,340 font "sans-serif,13" background "white"
set datafile separator ","
set key autotitle columnhead top left
set grid
set logscale xy 2

set output "scale.svg"
set xlabel "Devices, one per machine"
set ylabel "Saturated jobs per second"
set xrange [5:56]
set yrange [2000:32000]
set xtics (6, 12, 24, 48)
set ytics (2000, 4000, 8000, 16000, 32000)
plot "scale.csv" using 1:2:3:4 with yerrorlines pt 7 title "measured", 3013 * x / 6 dashtype 2 linecolor "gray" title "proportional"

set output "backhaul.svg"
set xlabel "Offered jobs per second"
set ylabel "Committed jobs per second"
set xrange [150:25000]
set yrange [125:4000]
set xtics (200, 400, 800, 1600, 4000, 8000, 16000)
set ytics (250, 500, 1000, 2000)
plot for [rate in "10 5 2.5"] "backhaul.csv" using 2:($1 == rate + 0 ? $3 : NaN) with linespoints pt 7 title rate . " Mbit/s"
