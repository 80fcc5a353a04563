// Package spec embeds the data files of the specification.
package spec

import "embed"

// Presets holds presets/*.yaml.
//
//go:embed presets/*.yaml
var Presets embed.FS
