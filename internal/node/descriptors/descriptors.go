// Package descriptors divides the process's limit of open files among the parts of a node,
// so that no client can take the descriptors that the store needs.
package descriptors

const (
	maxStoreFiles = 256
	// maxTransferFiles covers the files of blob transfers, the sockets and the standard streams.
	maxTransferFiles = 256
	// filesPerWorker are an executor's three pipes and its process handle.
	filesPerWorker = 4
	// filesPerConnection are the socket and the blob that a request reads or writes.
	filesPerConnection = 2
)

// Budget holds upper bounds that together fit into Limit descriptors.
type Budget struct {
	Limit                            int
	StoreFiles, Workers, Connections int
}

// GetBudget divides the present limit. The Go runtime has raised that to the hard limit.
func GetBudget() Budget { return divideLimit(getLimit()) }

func divideLimit(limit int) Budget {
	storeFiles, transferFiles, workerFiles := min(limit/4, maxStoreFiles), min(limit/4, maxTransferFiles), limit/8
	return Budget{
		Limit: limit, StoreFiles: storeFiles, Workers: workerFiles / filesPerWorker,
		Connections: (limit - storeFiles - transferFiles - workerFiles) / filesPerConnection,
	}
}
