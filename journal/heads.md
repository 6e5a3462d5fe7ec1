# Drafting with the heads that models ship with

**A model's own MTP head, an EAGLE-3 head and a small sibling all draft through one path, with no training.**
