package wake

import "sync"

// Signal wakes every goroutine that waits for it. Its zero value is ready to use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Next returns a channel that the next Notify closes. A loop calls it before it reads the state
// that the signal is about, so that it misses no change.
func (s *Signal) Next() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Notify never blocks.
func (s *Signal) Notify() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}
