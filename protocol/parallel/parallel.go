// Package parallel spreads an indexed loop over the cores.
package parallel

import (
	"context"
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Run calls run for each index below count on every core, until the first error.
func Run(ctx context.Context, count int, run func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() error {
			for index := worker * count / workerCount; index < (worker+1)*count/workerCount; index++ {
				if err := errors.Join(groupContext.Err(), run(index)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
