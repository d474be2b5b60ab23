package sim

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxTracedElements bounds the elements of a slice that a trace line shows.
const maxTracedElements = 32

func (l *lane) tracef(format string, arguments ...any) {
	if options := &l.simulation.options; options.Trace != nil && l.now >= options.TraceStart {
		line := fmt.Sprintf("%11.6f %s\n", l.now.Seconds(), fmt.Sprintf(format, arguments...))
		l.runExclusively(func() { fmt.Fprint(options.Trace, line) })
	}
}

func (p *process) traceLoss(to *model.Peer, envelope wire.Envelope, reason string) {
	if s := p.simulation; s.options.Trace != nil {
		p.tracef("%s -x %s e%d %s (%s)", p.device.name, s.getDeviceName(to.Device), envelope.Epoch, s.formatValue(envelope.Message), reason)
	}
}

func (s *simulation) getDeviceName(id model.DeviceID) string {
	if holders := s.devicesByID[id]; len(holders) > 0 {
		return holders[0].name
	}
	return "unknown"
}

func formatIncarnation(incarnation model.Incarnation) string {
	return fmt.Sprintf("%04x", uint64(incarnation)>>48)
}

func (s *simulation) formatSlots(filter slotFilter) string {
	if s.options.Trace == nil {
		return ""
	}
	var names []string
	for _, d := range s.listDevices() {
		if filter.matches(d.slot) {
			names = append(names, d.name)
		}
	}
	return "{" + strings.Join(names, " ") + "}"
}

// formatValue prints value compactly: devices and jobs by name, hashes abbreviated, and no zero fields.
func (s *simulation) formatValue(value any) string {
	switch typed := value.(type) {
	case model.DeviceID:
		return s.getDeviceName(typed)
	case model.Incarnation:
		return formatIncarnation(typed)
	case model.Peer:
		return s.getDeviceName(typed.Device) + "/" + formatIncarnation(typed.Incarnation)
	case model.Member:
		return s.formatValue(typed.Peer) + map[bool]string{true: "(absent)"}[typed.IsAbsent()]
	case model.Ballot:
		return fmt.Sprintf("%d.%d.%s/%s", typed.Epoch, typed.Round, s.getDeviceName(typed.Device), formatIncarnation(typed.Incarnation))
	case model.GroupMask:
		return fmt.Sprintf("0b%b", typed)
	case model.Spec:
		return fmt.Sprintf("spec-%x", typed.Input.Digest[:2])
	case model.Outcome:
		return fmt.Sprintf("outcome-%x", typed.ExecutionID[:2])
	case model.JobKey:
		if job := s.jobsByKey[typed]; job != nil {
			return job.id
		}
	}
	return s.formatByKind(reflect.ValueOf(value))
}

func (s *simulation) formatByKind(value reflect.Value) string {
	var parts []string
	switch value.Kind() {
	case reflect.Pointer:
		if value.IsNil() {
			return "nil"
		}
		return s.formatValue(value.Elem().Interface())
	case reflect.Struct:
		for field, content := range value.Fields() {
			if field.IsExported() && !content.IsZero() {
				parts = append(parts, field.Name+"="+s.formatValue(content.Interface()))
			}
		}
		return value.Type().Name() + "{" + strings.Join(parts, " ") + "}"
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			if value.Len() > 4 {
				return fmt.Sprintf("%02x%02x(%d bytes)", value.Index(0).Uint(), value.Index(1).Uint(), value.Len())
			}
			return fmt.Sprintf("%x", value.Interface())
		}
		for index := range min(value.Len(), maxTracedElements) {
			parts = append(parts, s.formatValue(value.Index(index).Interface()))
		}
		if value.Len() > maxTracedElements {
			parts = append(parts, fmt.Sprintf("and %d more", value.Len()-maxTracedElements))
		}
		return "[" + strings.Join(parts, " ") + "]"
	}
	return fmt.Sprint(value)
}

// makeLogger returns a logger that writes a core's log to the trace, or nil without a trace.
func (s *simulation) makeLogger(d *device) *slog.Logger {
	if s.options.Trace == nil {
		return nil
	}
	return slog.New(traceHandler{d.slot.lane, d.name})
}

// traceHandler is a slog.Handler that flattens groups.
type traceHandler struct {
	*lane
	prefix string
}

func (traceHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h traceHandler) WithGroup(string) slog.Handler { return h }

func (h traceHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	for _, attribute := range attributes {
		h.prefix += h.formatAttribute(attribute)
	}
	return h
}

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	line := h.prefix + " logs: " + record.Message
	for attribute := range record.Attrs {
		line += h.formatAttribute(attribute)
	}
	h.tracef("%s", line)
	return nil
}

func (h traceHandler) formatAttribute(attribute slog.Attr) string {
	return " " + attribute.Key + "=" + h.simulation.formatValue(attribute.Value.Any())
}
