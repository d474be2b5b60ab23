;; Recurses 2,000,000 times, with an i64x2.mul before and after each call.
(module
  (func $recurse (param $depth i32) (param $value v128) (result v128)
    (if (result v128) (local.get $depth)
      (then
        (drop (call $recurse (i32.sub (local.get $depth) (i32.const 1)) (i64x2.mul (local.get $value) (local.get $value))))
        (i64x2.mul (local.get $value) (local.get $value)))
      (else (local.get $value))))
  (func (export "_start")
    (drop (call $recurse (i32.const 2000000) (v128.const i64x2 3 5)))))
