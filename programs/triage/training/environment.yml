name: triage
channels:
  - conda-forge
dependencies:
  - python=3.12
  - pytorch-cpu=2.13.0
  - pillow=12.3.0
  - numpy=2.5.4
  - scikit-learn=1.9.1
