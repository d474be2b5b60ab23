;; Polls the subscriptions on stdin, writes the monotonic time and the events, and exits with the errno of sock_shutdown on stdout.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll_oneoff (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "clock_time_get" (func $clock_time_get (param i32 i64 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_shutdown" (func $sock_shutdown (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $proc_exit (param i32)))
  (memory (export "memory") 1)
  ;; The iovecs of the input, 1,024 bytes at 1024, and of the output, at 2048. Byte 16 receives counts.
  (data (i32.const 0) "\00\04\00\00\00\04\00\00\00\08\00\00")
  (func (export "_start")
    (drop (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 16)))
    (drop (call $poll_oneoff (i32.const 1024) (i32.const 2056) (i32.div_u (i32.load (i32.const 16)) (i32.const 48)) (i32.const 16)))
    (drop (call $clock_time_get (i32.const 1) (i64.const 0) (i32.const 2048)))
    (i32.store (i32.const 12) (i32.add (i32.const 8) (i32.mul (i32.load (i32.const 16)) (i32.const 32))))
    (drop (call $fd_write (i32.const 1) (i32.const 8) (i32.const 1) (i32.const 16)))
    (call $proc_exit (call $sock_shutdown (i32.const 1) (i32.const 1)))))
