;; The audit's job. Input byte 0 selects the mode, and bytes 1 to 4 are its little-endian parameter.
;; Build: wat2wasm guest.wat -o guest.wasm
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $proc_exit (param i32)))
  (import "wasi_snapshot_preview1" "args_sizes_get" (func $args_sizes_get (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "args_get" (func $args_get (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "environ_sizes_get" (func $environ_sizes_get (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "environ_get" (func $environ_get (param i32 i32) (result i32)))
  ;; Offsets: 0 is the iovec, 8 the transferred byte count, 16 a string count, 20 a size, 64 the input, 8192 the string pointers.
  (memory (export "memory") 1)

  (func $read_input (result i32) (local $size i32)
    (loop $next
      (if (i32.gt_u (i32.add (local.get $size) (i32.const 32832)) (i32.shl (memory.size) (i32.const 16)))
        (then (drop (memory.grow (i32.const 1)))))
      (i32.store (i32.const 0) (i32.add (i32.const 64) (local.get $size)))
      (i32.store (i32.const 4) (i32.const 32768))
      (if (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)) (then unreachable))
      (local.set $size (i32.add (local.get $size) (i32.load (i32.const 8))))
      (br_if $next (i32.load (i32.const 8))))
    (local.get $size))

  (func $write_output (param $size i32)
    (i32.store (i32.const 0) (i32.const 64))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8))))

  (func $compute_adler32 (param $size i32) (result i32) (local $index i32) (local $low i32) (local $high i32)
    (local.set $low (i32.const 1))
    (loop $next
      (local.set $low (i32.rem_u (i32.add (local.get $low) (i32.load8_u offset=64 (local.get $index))) (i32.const 65521)))
      (local.set $high (i32.rem_u (i32.add (local.get $high) (local.get $low)) (i32.const 65521)))
      (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (local.get $size))))
    (i32.or (i32.shl (local.get $high) (i32.const 16)) (local.get $low)))

  (func (export "_start") (local $size i32) (local $mode i32) (local $parameter i32)
    (local.set $size (call $read_input))
    (local.set $mode (i32.load8_u (i32.const 64)))
    (local.set $parameter (i32.load (i32.const 65)))
    (if (i32.eq (local.get $mode) (i32.const 1)) ;; ECHO, with the parameter's low byte first
      (then (i32.store8 (i32.const 64) (local.get $parameter)) (call $write_output (local.get $size)) return))
    (if (i32.eq (local.get $mode) (i32.const 2)) ;; SPIN
      (then (loop $next
        (drop (call $compute_adler32 (local.get $size)))
        (br_if $next (local.tee $parameter (i32.sub (local.get $parameter) (i32.const 1)))))))
    (if (i32.eq (local.get $mode) (i32.const 5)) ;; EXCEED_TIME
      (then (loop $next (br $next))))
    (if (i32.eq (local.get $mode) (i32.const 6)) ;; EXCEED_MEMORY
      (then (if (i32.eq (memory.grow (i32.const 256)) (i32.const -1)) (then unreachable))))
    (if (i32.eq (local.get $mode) (i32.const 7)) ;; EXCEED_OUTPUT: 257 writes of 32 KiB
      (then
        (local.set $parameter (i32.const 257))
        (loop $next
          (call $write_output (i32.const 32768))
          (br_if $next (local.tee $parameter (i32.sub (local.get $parameter) (i32.const 1)))))
        return))
    ;; The first 24 input bytes, then the Adler-32 checksum of the whole input.
    (i32.store (i32.const 88) (call $compute_adler32 (local.get $size)))
    (call $write_output (i32.const 28))
    (if (i32.eq (local.get $mode) (i32.const 8)) ;; PARAMETERS: the arguments, and then the environment
      (then
        (drop (call $args_sizes_get (i32.const 16) (i32.const 20)))
        (drop (call $args_get (i32.const 8192) (i32.const 64)))
        (call $write_output (i32.load (i32.const 20)))
        (drop (call $environ_sizes_get (i32.const 16) (i32.const 20)))
        (drop (call $environ_get (i32.const 8192) (i32.const 64)))
        (call $write_output (i32.load (i32.const 20)))))
    (if (i32.eq (local.get $mode) (i32.const 3)) (then (call $proc_exit (local.get $parameter)))) ;; EXIT
    (if (i32.eq (local.get $mode) (i32.const 4)) (then unreachable)))) ;; TRAP
