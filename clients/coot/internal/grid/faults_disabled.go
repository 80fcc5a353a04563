//go:build !faults

package grid

func (*Pool) injectFaults() {}
