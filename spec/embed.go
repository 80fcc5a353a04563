// Package spec embeds the data files of the specification.
package spec

import "embed"

// Presets holds presets/*.yaml.
//
//go:embed presets/*.yaml
var Presets embed.FS

// Vectors holds vectors/*.jsonl.gz.
//
//go:embed vectors/*.jsonl.gz
var Vectors embed.FS

// OpenAPI is openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPI []byte
