;; recurse(depth) occupies depth + 1 call frames.
(module
  (func $recurse (export "recurse") (param $depth i32)
    (if (local.get $depth) (then (call $recurse (i32.sub (local.get $depth) (i32.const 1)))))))
