# Leaving a node within two seconds

## Problem

A frozen first node cost each command its 30 s timeout, and a cut-off node, which gives no error, cost 30 s or eight slots. When a site is lost, that wait is its banks' latency.

## Options

| Option | |
|---|---|
| A timeout of 2 s on each request | Fails a large block or state on a healthy node. Not built |
| Send each request to two nodes | Doubles the signatures that nodes verify. Not built |
| **Probe the node beside a slow request** | Chosen. The request is aborted only if the probe has no answer for 1.1 s and another node answers |

A pool that waits also polls its node four times a second. When nothing was finalized for a slot it asks a sample of the others: the first four and those at powers of two, because neighbours in a list share a site. It moves only to a node that proves the later block, and leaves one that reports a finalized slot without proving it.

## What it costs

Failing over resends the pending transfers, so a false alarm adds load just when nodes are slow. The probe's timeout therefore grows by 10 µs for each transfer in the latest blocks, and doubles when several nodes seem silent in a row. At 60,000 transfers a second on three nodes, 40 banks did not fail over once.

## Measured

With the first of four nodes stopped, `transfer send --wait acknowledged` took 0.40 s on a busy machine, against 30.2 s before. On a simulated clock, two of three nodes that fail together in any of six ways cost at most 2 s.

That test failed intermittently, and the fault was real. The pool waited 1.25 s for its node to catch up, and then moved to the node that had been ahead, which had stopped meanwhile. The two waits added up to 3 s. It now probes again before it moves.
