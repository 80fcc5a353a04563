// Package faults implements faults.md. Without the build tag "faults", an Injector has no code that
// changes a node's behaviour.
package faults
