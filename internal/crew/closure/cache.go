package closure

import (
	"slices"
	"sync"
)

// cache keeps the latest capacity values of a pure function. It is safe for concurrent use.
type cache[Value any] struct {
	capacity int

	mutex  sync.Mutex
	keys   []string // oldest first
	values map[string]Value
}

func newCache[Value any](capacity int) *cache[Value] {
	return &cache[Value]{capacity: capacity, values: map[string]Value{}}
}

func (c *cache[Value]) findValue(key string) (value Value, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value, isCached = c.values[key]
	return value, isCached
}

func (c *cache[Value]) putValue(key string, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keys, c.values[key] = append(slices.DeleteFunc(c.keys, func(other string) bool { return other == key }), key), value
	if len(c.keys) > c.capacity {
		delete(c.values, c.keys[0])
		c.keys = c.keys[1:]
	}
}

// getValue calls compute unless key is cached.
func (c *cache[Value]) getValue(key string, compute func() (Value, error)) (Value, error) {
	if value, isCached := c.findValue(key); isCached {
		return value, nil
	}
	value, err := compute()
	if err == nil {
		c.putValue(key, value)
	}
	return value, err
}
