package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// startupGCPercent moves the first collection from a heap of 4 MiB to one of 64 MiB.
const startupGCPercent = 1600

// postponeFirstCollection spares a short command the collections that reading the genesis file causes.
var postponeFirstCollection = sync.OnceFunc(func() {
	if os.Getenv("GOGC") != "" {
		return
	}
	previousPercent := debug.SetGCPercent(startupGCPercent)
	// The first collection frees this object, which restores the setting.
	runtime.AddCleanup(new(*byte), func(percent int) { debug.SetGCPercent(percent) }, previousPercent)
})
