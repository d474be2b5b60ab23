package main

import (
	"io"
	"strconv"
)

// writeTable writes one JSON object for each of rows, which are indexes of stops. It has the distances from that stop
// to all stops, which are null where no route exists, and an error if the stop is unusable or has no route to the end.
func (p *planner) writeTable(output io.Writer, rows []int) error {
	nodes, errs := make([]int32, len(p.stops)), make([]error, len(p.stops))
	for index := range p.stops {
		if nodes[index], errs[index] = p.stops[index].node, p.checkStop(&p.stops[index]); errs[index] != nil {
			nodes[index] = -1
		}
	}
	var text []byte
	for _, row := range rows {
		text = append(text, `{"index":`+strconv.Itoa(row)+`,"distances_m":[`...)
		err, last := errs[row], len(p.stops)-1
		if err == nil {
			distances := p.measureDistances(nodes[row], nodes)
			for _, centimetres := range distances {
				if centimetres < 0 {
					text = append(text, "null,"...)
				} else {
					text = append(text, formatDistance(float64(centimetres)/100)+","...)
				}
			}
			if text = text[:len(text)-1]; distances[last] < 0 && errs[last] == nil {
				err = p.explainFailure(&p.stops[row], &p.stops[last])
			}
		}
		if text = append(text, ']'); err != nil {
			text = append(text, formatTextMember("error", err.Error())...)
		}
		text = append(text, "}\n"...)
	}
	_, err := output.Write(text)
	return err
}
