;; The first byte of stdin selects a behavior; the next four are its argument.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $proc_exit (param i32)))
  (import "wasi_snapshot_preview1" "random_get" (func $random_get (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "clock_time_get" (func $clock_time_get (param i32 i64 i32) (result i32)))
  (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll_oneoff (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_prestat_get" (func $fd_prestat_get (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "environ_sizes_get" (func $environ_sizes_get (param i32 i32) (result i32)))
  (memory (export "memory") 2)
  (table $table 1 funcref)
  (data (i32.const 32) "diagnostic")

  (func $read (param $address i32) (param $size i32) (result i32)
    (i32.store (i32.const 0) (local.get $address))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)))
    (i32.load (i32.const 8)))
  (func $write (param $fd i32) (param $address i32) (param $size i32)
    (i32.store (i32.const 0) (local.get $address))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_write (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8))))
  (func $copy_stdin (param $fd i32) (local $size i32)
    (loop $next
      (local.set $size (call $read (i32.const 65536) (i32.const 5000)))
      (call $write (local.get $fd) (i32.const 65536) (local.get $size))
      (br_if $next (local.get $size))))
  (func $recurse (call $recurse) (call $recurse))
  (func $fork (param $depth i32)
    (if (local.get $depth) (then
      (call $fork (i32.sub (local.get $depth) (i32.const 1)))
      (call $fork (i32.sub (local.get $depth) (i32.const 1))))))
  (func $is (param $selector i32) (result i32)
    (i32.eq (i32.load8_u (i32.const 16)) (local.get $selector)))

  (func (export "_start") (local $argument i32) (local $address i32)
    (drop (call $read (i32.const 16) (i32.const 5)))
    (local.set $argument (i32.load (i32.const 17)))
    ;; 0: copy stdin to the file descriptor
    (if (call $is (i32.const 0)) (then (call $copy_stdin (local.get $argument))))
    ;; 1: exit with the code
    (if (call $is (i32.const 1)) (then
      (call $write (i32.const 2) (i32.const 32) (i32.const 10))
      (call $proc_exit (local.get $argument))))
    ;; 2: trap
    (if (call $is (i32.const 2)) (then (call $write (i32.const 2) (i32.const 32) (i32.const 10)) (unreachable)))
    ;; 3: loop forever
    (if (call $is (i32.const 3)) (then (loop $next (br $next))))
    ;; 4: recurse forever
    (if (call $is (i32.const 4)) (then (call $recurse)))
    ;; 5: make 2^60 calls without a loop
    (if (call $is (i32.const 5)) (then (call $fork (i32.const 60))))
    ;; 6: stay in a host function forever
    (if (call $is (i32.const 6)) (then (loop $next (drop (call $random_get (i32.const 65536) (i32.const 65536))) (br $next))))
    ;; 7: grow to the page count or trap; trap on a nonzero word; then set all words
    (if (call $is (i32.const 7)) (then
      (if (i32.eq (memory.grow (i32.sub (local.get $argument) (i32.const 2))) (i32.const -1)) (then (unreachable)))
      (local.set $address (i32.const 64))
      (loop $next
        (if (i64.ne (i64.load (local.get $address)) (i64.const 0)) (then (unreachable)))
        (i64.store (local.get $address) (i64.const -1))
        (local.set $address (i32.add (local.get $address) (i32.const 8)))
        (br_if $next (i32.lt_u (local.get $address) (i32.shl (memory.size) (i32.const 16)))))))
    ;; 8: ignore a refused memory.grow
    (if (call $is (i32.const 8)) (then (drop (memory.grow (i32.const 1000)))))
    ;; 9: grow the table by the count; exit with 1 if that fails
    (if (call $is (i32.const 9)) (then
      (call $proc_exit (i32.eq (table.grow $table (ref.null func) (local.get $argument)) (i32.const -1)))))
    ;; 10: write to stdout forever
    (if (call $is (i32.const 10)) (then (loop $next (call $write (i32.const 1) (i32.const 65536) (i32.const 65536)) (br $next))))
    ;; 11: print 8 random bytes, the wall time after an hour's sleep, the errno of
    ;; the first preopened directory and the number of environment variables
    (if (call $is (i32.const 11)) (then
      (drop (call $random_get (i32.const 512) (i32.const 8)))
      (i64.store (i32.const 152) (i64.const 3600000000000))
      (drop (call $poll_oneoff (i32.const 128) (i32.const 256) (i32.const 1) (i32.const 8)))
      (drop (call $clock_time_get (i32.const 0) (i64.const 0) (i32.const 520)))
      (i32.store (i32.const 528) (call $fd_prestat_get (i32.const 3) (i32.const 8)))
      (drop (call $environ_sizes_get (i32.const 532) (i32.const 8)))
      (call $write (i32.const 1) (i32.const 512) (i32.const 24))))))
