;; Copies stdin to stdout. Listings recognize records by this module's digest, so it must never change.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  ;; Bytes 0 to 7 are one iovec, whose length each fd_read replaces with the count of bytes read.
  (func (export "_start")
    (i32.store (i32.const 0) (i32.const 16))
    (loop $copy
      (i32.store (i32.const 4) (i32.const 4096))
      (if (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 4)) (then unreachable))
      (if (i32.eqz (i32.load (i32.const 4))) (then return))
      (if (call $fd_write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)) (then unreachable))
      (br $copy))))
