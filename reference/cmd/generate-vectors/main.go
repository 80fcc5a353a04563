// Command generate-vectors writes the vector files of spec/vectors.md:
//
//	go run ./reference/cmd/generate-vectors spec/vectors
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/reference/vectors"
	"puddlewick.example/puddlewick/reference/vectors/generate"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: generate-vectors OUTPUT_DIRECTORY")
	}
	if err := os.MkdirAll(os.Args[1], 0o755); err != nil {
		log.Fatal(err)
	}
	files, err := generate.GenerateFiles()
	if err != nil {
		log.Fatal(err)
	}
	for _, file := range files {
		data := vectors.EncodeFile(file.Cases)
		if err := os.WriteFile(filepath.Join(os.Args[1], file.Name), data, 0o644); err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %d cases, %d bytes\n", file.Name, len(file.Cases), len(data))
	}
}
