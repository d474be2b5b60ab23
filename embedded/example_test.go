package embedded_test

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/embedded"
)

func TestMain(m *testing.M) {
	embedded.RunExecutorIfRequested() // the first statement of a program's main function
	m.Run()
}

func Example() {
	output, err := tallyOnNewMesh("site,item,quantity received\nCamp 7,Rice,60\nCamp 7,Rice,40\n")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s", output)
	// Output:
	// site,item,quantity,unit
	// Camp 7,Rice,100,
}

func tallyOnNewMesh(input string) ([]byte, error) {
	dataDirectory, err := os.MkdirTemp("", "ceres-example-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dataDirectory)
	if _, err := embedded.CreateMesh(dataDirectory, 0); err != nil {
		return nil, err
	}
	node, err := embedded.Start(embedded.Config{
		DataDirectory: dataDirectory, ListenAddress: "127.0.0.1:0", DisableDiscovery: true, Workers: 1,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	defer node.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	program, err := node.GetClient().InstallBuiltinProgram(ctx, "tally")
	if err != nil {
		return nil, err
	}
	job, err := node.GetClient().Run(ctx, client.Submission{ID: "tally/camp-7", Program: *program, Input: []byte(input)})
	if err != nil {
		return nil, err
	}
	return node.GetClient().ReadOutput(ctx, job)
}
